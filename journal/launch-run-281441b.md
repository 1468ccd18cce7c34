# The launch run after the control loop, the placement and the demand window

**Question.** `launch-slow-machines.toml` still fails at this commit, but its slow gateways and links are guesses from one run of `de06272`, and harsher than that run's machines.
Which of its failures occur at 40,000 relays and 150,000 users, and where does the time go there now? Are the overcounts of the first run repeated when the slowest worker machines are left out?
One machine holds a twentieth of the load, and has neither real tunnels nor stolen CPU time, so it cannot say.
