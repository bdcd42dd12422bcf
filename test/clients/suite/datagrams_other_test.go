//go:build !linux

package suite

func stormOfDatagrams(s *scene) { s.Skip("only nodes on Linux take datagrams") }

func slowDatagrams(s *scene) { s.Skip("only nodes on Linux take datagrams") }

func (s *scene) openByDatagram(request) { s.Skip("only nodes on Linux take datagrams") }
