# `DevTest` used an unreserved port

**Found by** CI, once: "Failed to bind to address /127.0.0.1:32890".

**Cause.** The second run of `dev` used the default etcd port, 200 above its base port. No allocator had reserved it, and it can lie in the ephemeral range.

**Fix.** That run gets an allocated port, like the first. The assertions are unchanged.
