module github.com/regrid/regrid/clients/go/regridredis

go 1.26.0

require github.com/redis/go-redis/v9 v9.24.0

require (
	golang.org/x/crypto v0.60.0 // indirect
	golang.org/x/sys v0.51.0 // indirect
)

require (
	github.com/cespare/xxhash/v2 v2.3.0 // indirect
	github.com/regrid/regrid v0.0.0
	go.uber.org/atomic v1.12.0 // indirect
)

replace github.com/regrid/regrid => ../../..
