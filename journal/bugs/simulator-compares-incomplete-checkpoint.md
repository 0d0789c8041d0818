# The simulator compared an incomplete checkpoint

Seed 1200042675 at 02dd532b reported "two replicas differ at byte 4194328" of a checkpoint. That offset is 4 MiB plus the file's header, where the store syncs a large file for the first time.
The simulated disk passes a checkpoint to the comparison at every sync, so the first 4 MiB were compared with the whole file. Few seeds have a namespace that large.

The comparison now accepts a prefix and keeps the longer content. It is as strict for complete files, which end with a checksum of all their bytes. With only this change the seed passes.
