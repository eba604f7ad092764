stitch_program(stitch
  collector
  explain
  program
  ship
)
