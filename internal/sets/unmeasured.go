package sets

// Unmeasured begins the problem of a node that cannot tell how much space it has. It reports none, and so takes no appends.
const Unmeasured = "cannot measure the free space of its data folder, which may have been deleted or unmounted"
