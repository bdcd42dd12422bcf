package backup

import (
	"io"
	"sync"

	"github.com/go-json-experiment/json"
)

// output takes lines from many goroutines.
type output struct {
	mu       sync.Mutex
	to       io.Writer
	contents Contents
	// plain is room for such a line.
	plain []byte
}

// write adds a line, and counts its register if it has one.
func (o *output) write(l *line, r *register) (err error) {
	var text []byte
	if !l.isPlain() { // It may be huge, so others do not wait for it.
		if text, err = json.Marshal(new(*l)); err != nil { // The copy lets a plain line stay on the stack.
			return err
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if text == nil {
		o.plain = l.appendPlain(o.plain[:0])
		text = o.plain
	}
	if r != nil {
		o.contents.add(r)
	}
	_, err = o.to.Write(append(text, '\n'))
	return err
}

// addAll adds the lines of another output.
func (o *output) addAll(lines io.WriterTo, contents Contents) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.contents.addAll(contents)
	_, err := lines.WriteTo(o.to)
	return err
}

type registerWriter struct {
	*output
	addHolder func(*register) error
}

func (o registerWriter) writeRegister(r *register) error {
	if err := o.addHolder(r); err != nil {
		return err
	}
	l, err := r.line()
	if err != nil {
		return err
	}
	return o.write(&l, r)
}
