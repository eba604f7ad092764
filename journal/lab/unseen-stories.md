# 2,000 made-up histories that nobody tuned to

`stitch-lab incidents --seed 100001 --count 2000`, on 1ef49363. The generator and its checker were written by someone who mends no detection code. The verdicts had been tuned on seeds 1 to 400, where those that break a rule fell from 174 to 30.

The histories had 2,993 plain incidents and gave 13,533 verdicts. **200 of the 2,000 broke a rule.** The target is none.

| Rule | Seeds | Most often |
|---|---|---|
| Every incident is told | 32 | `why` hides a slow one: 16 |
| Each is a period, and none is a baseline | 47 | Only a part is listed: 17 |
| What changed is blamed | 84 | An unchanged tier is first in failures: 25. In a rise: 17 |
| Each clause is true | 103 | When it ended: 32. The part that fails: 21 |

The fixes in [this entry](../bugs/answers/time-outs-blamed-a-bystander.md) came later. The mender thought three of the first 400 seeds too strictly judged, and nobody has reviewed those.
