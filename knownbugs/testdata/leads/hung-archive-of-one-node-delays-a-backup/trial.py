"""The bucket stops answering the server that takes a backup, and still answers the others. In the control it refuses that server."""

from cluster import *
from s3 import S3, Handler

s3 = S3()


class OwnKeys(Cluster):
    def start(self, i):
        ENV["AWS_ACCESS_KEY_ID"] = f"server{i}"  # by which the bucket knows it
        super().start(i)


class Unfair(Handler):
    def do_GET(self):
        if "server1/" not in self.headers["Authorization"]:
            self.serve()
        elif CONTROL:
            self.error(403, "AccessDenied")
        else:
            time.sleep(200)


c = OwnKeys(["--archive", s3.url, "--archive-after", "1s"])
c.put("s", [noise(100_000)])
c.archive()
c.down()  # which empties the caches
s3.RequestHandlerClass = Unfair
c.up()
c.must("append", "s", "--addr", c.door(1), "--no-discovery", input=b"x\n")
began = time.time()
c.must("backup", WORK + "/backup", "--addr", c.door(1), "--no-discovery", limit=150)
took = time.time() - began
end(1 if took > 30 else 0, f"the backup {'waited for the hung archive, and ' * (took > 30)}took {took:.0f} s")
