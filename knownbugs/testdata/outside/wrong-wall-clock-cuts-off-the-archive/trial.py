"""The servers' wall clocks are 20 minutes behind that of the bucket, which checks a signature's time as S3 does."""

import calendar
from cluster import *
from s3 import S3

s3 = S3()


def check_time(request):
    signed = calendar.timegm(time.strptime(request.headers["X-Amz-Date"], "%Y%m%dT%H%M%SZ"))
    if abs(signed - s3.clock()) > 900:
        return request.error(
            403,
            "RequestTimeTooSkewed",
            "The difference between the request time and the current time is too large.",
            time.strftime("<ServerTime>%Y-%m-%dT%H:%M:%SZ</ServerTime>", time.gmtime(s3.clock())),
        )


s3.before = check_time
c = Cluster(["--archive", s3.url("archive"), "--archive-after", "1s"])
sent = c.fill_archive()
s3.clock = lambda: time.time() + (600 if CONTROL else 1200)  # a process's wall clock cannot be moved, so the bucket's is
rc, got, error = c.read("scans", 60, "--timeout", "30s")
say("read:", rc, error.split("\n")[0][-120:])
if got == sent:
    end(0, f"all {len(sent)} archived events were read")
end(1, f"with the wall clocks 20 minutes off, {len(got)} of {len(sent)} archived events were read in 30 s")
