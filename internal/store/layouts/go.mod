module github.com/regrid/regrid/internal/store/layouts

go 1.26.8

require (
	github.com/regrid/regrid v0.0.0
	go.etcd.io/bbolt v1.5.0
	golang.org/x/sys v0.51.0
)

require github.com/zeebo/xxh3 v1.2.1 // indirect

replace github.com/regrid/regrid => ../../..
