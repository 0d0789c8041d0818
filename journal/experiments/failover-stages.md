# Where the time of a failover goes
