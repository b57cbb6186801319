# Checking the promises
