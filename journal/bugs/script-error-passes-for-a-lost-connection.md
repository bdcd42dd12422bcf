# A script's error made redis-py run a pipeline four times

**Found by** a tester, which was a model (row 27 of the known bugs).

redis-py takes `ERR problem with LDAP service` for a connection error, and sends the pipeline again. The server keeps scripts from giving such texts, but its list lacked this one, and two on `AUTH` that I found in redis-py's table. They are in it now, so stock clients gain too. The test is a row in `script_test.go`.
