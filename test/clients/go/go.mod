module github.com/regrid/regrid/test/clients/go

go 1.26.8

require (
	github.com/go-redis/redis_rate/v10 v10.0.1
	github.com/go-redsync/redsync/v4 v4.18.1
	github.com/redis/go-redis/v9 v9.24.0
)

require (
	github.com/bsm/redislock v0.10.0
	github.com/hibiken/asynq v0.26.0
	github.com/regrid/regrid v0.0.0
)

require (
	github.com/google/uuid v1.6.0 // indirect
	github.com/robfig/cron/v3 v3.0.1 // indirect
	github.com/spf13/cast v1.10.0 // indirect
	golang.org/x/crypto v0.60.0 // indirect
	golang.org/x/time v0.14.0 // indirect
	google.golang.org/protobuf v1.36.12 // indirect
)

require (
	github.com/cespare/xxhash/v2 v2.3.0 // indirect
	github.com/regrid/regrid/clients/go/regridredis v0.0.0
	go.uber.org/atomic v1.12.0 // indirect
	golang.org/x/sys v0.51.0 // indirect
)

replace github.com/regrid/regrid/clients/go/regridredis => ../../../clients/go/regridredis

replace github.com/regrid/regrid => ../../..
