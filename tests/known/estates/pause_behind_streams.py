"""A JVM's pause behind HTTP/2 puts calls under other requests, and no graph is `complete`.

HAProxy calls two Node.js servers, which call Jetty and a pipelined Redis.
"""

from tests.live.support.estates import judge_graphs

judge_graphs("jvm_pause", hops={5, 6})
