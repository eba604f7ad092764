stitch_program(stitch-lab
  payments
  program
  fleet
  offline
  ship
  trials
)
