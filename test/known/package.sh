# Sourced after lib.sh. py then has redis-py, which test/clients/run.sh installs, and the package of clients/python.
. "$KNOWN/../clients/environment.sh"
PATH=$tools/bin:$PATH; PYTHONPATH+=:$KNOWN/../../clients/python
python3 -c 'import regrid_redis' || broken "no redis-py"
