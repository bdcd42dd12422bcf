package suite

import "github.com/regrid/regrid/test/clients/proxy"

func lostPop(s *scene) {
	s.open(request{})
	s.wantValues("[7]", []string{"RPUSH", s.key, "a", "b", "a", "b", "a", "b", "c"})
	for _, fault := range []proxy.Action{cutBefore, cutAfter, deafen} {
		s.inTurn(pass, fault)
		s.wantValues("[[a b]]", []string{"LPOP", s.key, "2"})
	}
	s.wantValues("[[c]]", []string{"RPOP", s.key, "9"})
}
