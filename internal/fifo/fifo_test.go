package fifo

import (
	"math/rand/v2"
	"testing"
)

func TestQueueAgreesWithASlice(t *testing.T) {
	type entry struct {
		item  int
		place Place
	}
	var q Queue[int]
	var model []entry
	random := rand.New(rand.NewPCG(1, 2))
	for item := 1; item < 5000; item++ {
		got, want := 0, 0
		switch choice := random.IntN(6); {
		case choice < 3 || len(model) == 0:
			model = append(model, entry{item, q.Push(item)})
		case choice == 3:
			got, want, model = q.Pop(), model[0].item, model[1:]
		case choice == 4:
			e := &model[random.IntN(len(model))]
			got, want, e.item = q.Take(e.place), e.item, 0
		default:
			n := random.IntN(len(model))
			got, want = *q.Nth(n), model[n].item
		}
		if got != want || q.Len() != len(model) {
			t.Fatalf("step %d: got %d of %d items, want %d of %d", item, got, q.Len(), want, len(model))
		}
	}
}
