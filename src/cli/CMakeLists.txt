stitch_program(stitch
  collector
  explain
  launch
  program
  replay
  ship
)
