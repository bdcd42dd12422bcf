package front

import (
	"testing"

	"github.com/regrid/regrid/internal/server/front/admission"
)

func TestNothingInAChainIsAdmittedBehindARefusal(t *testing.T) {
	r := startRig(t, withUsers(t, promo+" rate=1"))
	c := r.dialAsPromo()
	c.converse("MULTI -> OK")
	for range 1000 { // a debt of as many seconds
		c.converse("INCR promo:n -> QUEUED")
	}
	c.do("EXEC")
	c.converse("CLIENT CAPA chain 5 -> OK\nGET promo:a -> -ERR TRYAGAIN this user is over its rate...")

	lifter := r.server.admission.NewWorker()
	lifter.Begin(new(admission.Conn), 0, admission.Input{})
	lifter.Become("promo", 0)

	c.converse(`MULTI -> OK
		GET promo:a -> QUEUED
		EXEC -> -ERR TRYAGAIN this user is over its rate...
		DEL promo:a -> -ERR TRYAGAIN this user is over its rate...
		GET promo:a -> "promo:a"`)
}
