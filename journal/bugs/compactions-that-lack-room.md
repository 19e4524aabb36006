# Two bugs of compactions that give up for lack of room (open)

**Found by** the independent test of the fixes of disks, on a disk of 600 MB. No fix has been tried, and neither has a test. Before compactions gave up, they could fill the disk.

**The node stays full.** With 3.5% free, a compaction may use half of that, which crosses the mark of 2.5%. Its output is deleted, but the node needs 5% to recover, and so takes no writes. A fix could count running compactions' output as free.

**An erasure does not end.** With 18% free, a step of the eraser did not fit, and was tried again unchanged. No alert is raised, and the report names the space only during a try. A fix could halve the step.
