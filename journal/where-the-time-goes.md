# Where the time goes

## The questions, written before the machines were borrowed

1. **How many lone datagrams does the borrowed network carry?** It is a tunnel in each machine. Three servers and three generators answer that.
2. **At full size, where do a request's milliseconds and a server's cores go, and why are the slowest the slowest?** One machine holds a third of the servers, all of which are members of every slot, on a network that takes no time.
   That takes fifteen servers and as many generators.
