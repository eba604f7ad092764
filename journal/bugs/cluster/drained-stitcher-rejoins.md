# A drained stitcher joined again

**Found by** the outside check of the operator's procedures.

**How it showed.** systemd and a StatefulSet restart a stitcher that has ended. It became a full member again and took copies, which went when its
disk was deleted as planned: 789 of 2,624 final requests.

**Cause.** Nothing recorded that a folder had been drained, and any unknown id could register.

**Fix.** The state lists the drained ids. Such a folder exits with 2, which the unit does not restart. One that was forced out registers as draining,
since it may have results that were taken for lost.

A mark in the folder would miss a stitcher that is down when it is removed. Refusing every folder that is no longer a member would
refuse the real disk after one start on an unmounted volume.

**Cost.** To add a drained machine again, its folder must be emptied. Only the last 256 ids are kept.

**Tests.** `Drains.LastWhenTheStitcherIsStartedAgain` and `Drains.ADiskThatWasForcedOutAndIsFoundHandsOverItsResults`.
