# Where the main job's time goes

## The questions

On one machine the nodes and the simulator share 32 cores and a disk, so only separate machines can tell:

1. Where does the time of `main-job.toml` go at its full size, before and after each change of the load's path?
2. Does a cluster catch up at its best rate after `ramp.toml`'s overload, and does one slow machine set everybody's pace?
3. If three nodes pass, what stops twelve from being four times as fast?

The smallest cluster for the first two has three nodes of 8 cores, 8 cores for the simulator and the checker, and three small machines for the relays.
