# Balancing by load on real processes
