stitch_program(stitch
  program
)
