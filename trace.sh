export REGRID=./regrid TRACE=/dev/shm/trace.$$ SWITCHES="$1"
set -- $1
scripts/figures.sh -b ./regrid -d $(($# * 5 - 2)) ${ROW:-killed} | cut -c1-170
sort $TRACE.txt; rm $TRACE*
