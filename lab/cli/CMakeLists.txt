stitch_program(stitch-lab
  payments
  program
  fleet
  ship
  trials
)
