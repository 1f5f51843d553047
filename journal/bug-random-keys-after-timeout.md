# Random keys were reported as changed by slow code

**Problem.** In seed 9100655 on c40b76b4, an upgrade with unchanged code reported a changed key. The job draws that key at random, which the check should have found by comparing the old version with itself.

**Cause.** A slow stage had used up the check's 3 s in the first comparison. The one repeat then traced a single sample, which kept its key by chance.

**Fix.** The repeats have a timeout of their own. The test for it showed that the first stage then used up that one too, so all stages now share the same repeats.
Both outcomes refuse the upgrade with the same remedy; only the stated cause was wrong.
